function(tidemark_add_subdirectories parent)
  file(GLOB lists CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list IN LISTS lists)
    get_filename_component(folder ${list} DIRECTORY)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# The library tidemark_<name>, from this folder's sources but main.cpp, linked to the remaining arguments.
function(tidemark_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(REMOVE_ITEM sources ${CMAKE_CURRENT_SOURCE_DIR}/main.cpp)
  add_library(tidemark_${name} STATIC ${sources})
  target_include_directories(tidemark_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(tidemark_${name} PUBLIC ${ARGN})
endfunction()

# The program <name>_test, from the sources of this folder, linked to the remaining arguments.
function(tidemark_test_program name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE GTest::gtest_main GTest::gmock ${ARGN})
endfunction()

# The same, and ctest runs each of its tests in a process of its own.
function(tidemark_test name)
  tidemark_test_program(${name} ${ARGN})
  # Beside other builds, a large program can take longer than the default of 5 s just to start.
  # The simulator's tests are the longest, so they start first.
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 600
    PROPERTIES COST $<STREQUAL:${name},sim> LABELS ${name})
endfunction()
