if(TIDEMARK_SANITIZE MATCHES thread)
  return()  # nearly all of this runs on one thread
endif()

file(GLOB sources CONFIGURE_DEPENDS targets/*.cpp)
add_library(tidemark_fuzz_targets OBJECT ${sources})
target_link_libraries(tidemark_fuzz_targets PUBLIC
  tidemark_sim tidemark_server tidemark_resp tidemark_records tidemark_etcd tidemark_archive)
target_compile_definitions(tidemark_fuzz_targets PRIVATE TIDEMARK_GOLDEN="${PROJECT_SOURCE_DIR}/tests/golden")
target_link_options(tidemark_fuzz_targets PUBLIC LINKER:--wrap=crc32_iscsi)

tidemark_test(fuzz tidemark_fuzz_targets tidemark_sim)

if(TIDEMARK_SANITIZE MATCHES fuzzer-no-link)
  add_executable(fuzz libfuzzer/main.cpp)
  target_link_libraries(fuzz PRIVATE tidemark_fuzz_targets tidemark_sim)
  target_link_options(fuzz PRIVATE -fsanitize=fuzzer)
endif()
