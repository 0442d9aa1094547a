if(TIDEMARK_SANITIZE MATCHES thread)
  return()  # all of this runs on one thread
endif()

# An object library, so that its signatures are linked in place of the real ones.
file(GLOB sources CONFIGURE_DEPENDS model/*.cpp store/*.cpp cluster/*.cpp group/*.cpp)
add_library(tidemark_sim OBJECT ${sources})
target_link_libraries(tidemark_sim PUBLIC tidemark_node tidemark_sim_network)
target_link_options(tidemark_sim PUBLIC
  LINKER:--wrap=pthread_mutex_lock,--wrap=pthread_rwlock_rdlock,--wrap=pthread_rwlock_wrlock,--wrap=sched_yield)

add_executable(simulate runner/main.cpp)
target_link_libraries(simulate PRIVATE tidemark_sim)

tidemark_test(sim tidemark_sim)
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_SOURCE_DIR}/longest.cmake)
