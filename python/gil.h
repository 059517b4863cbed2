// What both kinds of connection need of the interpreter.
#pragma once

#include <pybind11/pybind11.h>
#include <unistd.h>

namespace farlist::python {

namespace py = pybind11;

// Raises the exception of farlist.errors that has this name.
[[noreturn]] inline void raise(const char* name, std::string_view message) {
  const py::object type = py::module_::import("farlist.errors").attr(name);
  PyErr_SetObject(type.ptr(), type(message).ptr());
  throw py::error_already_set();
}

// Python ends a daemon thread that asks for the GIL during shutdown by unwinding its stack. That
// aborts the process if it meets a destructor, such as ~Connection. So the unwinding is stopped
// here, and the thread, which holds no lock, sleeps until the process has ended.
inline void take_gil_back(PyThreadState* state) {
  try {
    PyEval_RestoreThread(state);
  } catch (...) {
    for (;;) pause();
  }
}

template <typename Work>
auto without_gil(const Work& work) {
  PyThreadState* const state = PyEval_SaveThread();
  auto result = [&]() noexcept { return work(); }();
  take_gil_back(state);
  return result;
}

}  // namespace farlist::python
