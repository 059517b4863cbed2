# Run on the package's copy of the manual, in the folder MANUAL. That has no sources and no journal, so a
# link to one of their files becomes its name.
file(GLOB_RECURSE pages "${MANUAL}/*.md")
foreach(page IN LISTS pages)
  file(READ "${page}" text)
  string(REGEX REPLACE
    "\\[([^]]*)\\]\\((\\.\\./)*((CONTRIBUTING|bench|examples|include|journal|src|tests|tools)[^)#]*)[^)]*\\)"
    "\\1 (`\\3` in the source)" text "${text}")
  file(WRITE "${page}" "${text}")
endforeach()
