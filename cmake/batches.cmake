# Compiles the sources of each target in batches (a unity build), which takes a third of the time, and
# through ccache where that is installed. The build of the previous release includes this file too.

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
endif()

set(TIDEMARK_ALONE "" CACHE STRING "A regular expression for the sources to compile by themselves")

function(tidemark_batch target)
  get_target_property(sources ${target} SOURCES)
  list(FILTER sources INCLUDE REGEX "\\.cpp$")
  list(LENGTH sources count)
  if(count LESS 2)
    return()
  endif()
  # Larger batches save little more, and an edit of one file compiles its whole batch again.
  math(EXPR batches "(${count} + 11) / 12")
  if(TIDEMARK_ALONE)
    list(FILTER sources EXCLUDE REGEX "${TIDEMARK_ALONE}")
  endif()
  get_target_property(folder ${target} SOURCE_DIR)
  foreach(source IN LISTS sources)
    cmake_path(ABSOLUTE_PATH source BASE_DIRECTORY ${folder})
    # By a hash of the name, so that a new file seldom moves the others.
    cmake_path(GET source FILENAME name)
    string(MD5 hash ${name})
    string(SUBSTRING ${hash} 0 6 hash)
    math(EXPR batch "0x${hash} % ${batches} + 1")
    set_source_files_properties(${source} TARGET_DIRECTORY ${target} PROPERTIES UNITY_GROUP ${batch})
  endforeach()
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP
    UNITY_BUILD_CODE_BEFORE_INCLUDE "// NOLINTNEXTLINE(bugprone-suspicious-include)")
endfunction()

function(tidemark_batch_folder folder)
  get_directory_property(targets DIRECTORY ${folder} BUILDSYSTEM_TARGETS)
  foreach(target IN LISTS targets)
    tidemark_batch(${target})
  endforeach()
  get_directory_property(children DIRECTORY ${folder} SUBDIRECTORIES)
  foreach(child IN LISTS children)
    tidemark_batch_folder(${child})
  endforeach()
endfunction()

# g++ 12 takes a source in a batch for a header, and gives the other two falsely where it inlines across sources.
add_compile_options("$<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage;-Wno-maybe-uninitialized;-Wno-array-bounds>")
# A batch names its sources by their whole paths. In __FILE__ those would keep two clones from sharing ccache.
add_compile_options(-fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=)
cmake_language(DEFER CALL tidemark_batch_folder ${PROJECT_SOURCE_DIR})
