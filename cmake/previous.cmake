# The Makefile adds this to the build of release 0.5.0, which only tests run, to make that cheap.
# These sources clash with another of their batch.
string(JOIN "|" clashing branches commit_ids commit_queue descriptor_reserve export guarded_writer hash
  known_fleet large_allocations last_path month_meter narrow_pace page_cache saved_slices shared_text spreader
  tcp_socket value_prints witness_slot)
set(TIDEMARK_ALONE "/(${clashing})\\.cpp")
include(${CMAKE_CURRENT_LIST_DIR}/batches.cmake)
add_compile_options(-O1 -g0)
# tests/faults/previous.py edits a text of this source in the program, which -O1 splits among instructions.
cmake_language(DEFER CALL set_source_files_properties src/net/tls_context.cpp DIRECTORY src/net
  PROPERTIES COMPILE_OPTIONS -O2)
