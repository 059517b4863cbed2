// What the coroutines of test_check_coroutines.py are made of. Everything here prints what happens
// to it, so two compilers agree on a coroutine only if they print the same.
#pragma once

#include <coroutine>
#include <cstdio>
#include <cstdlib>
#include <set>
#include <utility>

inline int say(int number) {
  std::printf("%d ", number);
  return number;
}

// Complains if it is copied bytewise, or destroyed twice.
struct Object {
  static inline std::set<const Object*> alive;

  Object(int value = 1) : value(say(value)) { alive.insert(this); }
  Object(const Object& other) : value(other.value) { alive.insert(this); }
  Object& operator=(const Object&) = default;
  ~Object() {
    if (alive.erase(this) == 0) std::printf("(never constructed) ");
  }
  explicit operator bool() const { return value != 0; }

  int value;
};

struct Aggregate {
  Object object;
  int number;
};

struct Plain {
  int first;
  int second;
};

template <typename T>
struct Lazy {
  struct promise_type {
    struct ResumeWaiter : std::suspend_always {
      auto await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().waiter;
      }
    };

    Lazy get_return_object() { return Lazy(*this); }
    std::suspend_always initial_suspend() { return {}; }
    ResumeWaiter final_suspend() noexcept { return {}; }
    void return_value(T value) { result = value; }
    void unhandled_exception() { std::abort(); }

    T result{};
    std::coroutine_handle<> waiter = std::noop_coroutine();
  };

  explicit Lazy(promise_type& promise)
      : frame(std::coroutine_handle<promise_type>::from_promise(promise)) {}
  Lazy(Lazy&& other) : frame(std::exchange(other.frame, {})) {}
  ~Lazy() {
    if (frame) frame.destroy();
  }

  bool await_ready() { return false; }
  auto await_suspend(std::coroutine_handle<> waiter) {
    frame.promise().waiter = waiter;
    return frame;
  }
  T await_resume() { return frame.promise().result; }

  std::coroutine_handle<promise_type> frame;
};

inline bool yes = true;
inline bool no = false;
inline int global = 3;

inline Lazy<int> number(int value) { co_return say(100 + value) - 100; }
inline Lazy<int> count_down() { co_return say(--global); }
inline Lazy<Object> object(int value) { co_return Object(value); }
inline Lazy<int> take(Object object) { co_return object.value; }
inline Lazy<int> take_plain(Plain plain = {}) { co_return plain.first; }
inline Lazy<int> take_aggregate(Aggregate aggregate = {}) { co_return aggregate.object.value; }
inline Lazy<int> borrow_aggregate(const Aggregate& aggregate = {}) { co_return aggregate.number; }
Lazy<int> call(auto function) { co_return function(); }
inline Plain plain(int value) { return {say(value), 0}; }

inline void run(Lazy<int> task) {
  task.frame.resume();
  std::printf("gave %d, done %d, ", task.await_resume(), task.frame.done());
}
