if(TIDEMARK_SANITIZE MATCHES thread)
  return()  # nearly all of this runs on one thread
endif()

file(GLOB sources CONFIGURE_DEPENDS targets/*.cpp)
add_library(tidemark_fuzz_targets OBJECT ${sources})
target_link_libraries(tidemark_fuzz_targets PUBLIC
  tidemark_sim tidemark_server tidemark_resp tidemark_records tidemark_etcd tidemark_archive)
target_compile_definitions(tidemark_fuzz_targets PRIVATE TIDEMARK_GOLDEN="${PROJECT_SOURCE_DIR}/tests/golden")
target_link_options(tidemark_fuzz_targets PUBLIC LINKER:--wrap=crc32_iscsi)

# Few processes, since each begins with the simulated run that gives the samples.
tidemark_test_program(fuzz tidemark_fuzz_targets tidemark_sim)
foreach(part RANGE 6)
  add_test(NAME Fuzz/Parser.Part/${part} COMMAND fuzz_test)
  set_tests_properties(Fuzz/Parser.Part/${part} PROPERTIES COST 1
    ENVIRONMENT "GTEST_TOTAL_SHARDS=7;GTEST_SHARD_INDEX=${part}")
endforeach()

if(TIDEMARK_SANITIZE MATCHES fuzzer-no-link)
  add_executable(fuzz libfuzzer/main.cpp)
  target_link_libraries(fuzz PRIVATE tidemark_fuzz_targets tidemark_sim)
  target_link_options(fuzz PRIVATE -fsanitize=fuzzer)
endif()
