find_package(OpenSSL 3.0 REQUIRED)

add_library(farlist_base STATIC
  cgroup.cc files.cc folder_lock.cc log.cc no_fork.cc openssl_use.cc proc.cc remark.cc resolver.cc
  socket_owner.cc trust.cc)
target_include_directories(farlist_base PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
target_link_libraries(farlist_base
  PUBLIC fmt::fmt tl::expected Threads::Threads
  PRIVATE absl::cleanup absl::strings OpenSSL::SSL)
