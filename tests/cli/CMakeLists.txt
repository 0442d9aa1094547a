tidemark_test(cli tidemark_io)
target_sources(cli_test PRIVATE ${PROJECT_SOURCE_DIR}/src/cli/followers/link_shares.cpp)
target_link_libraries(cli_test PRIVATE tidemark_records)
target_compile_definitions(cli_test PRIVATE TIDEMARK_GOLDEN="${PROJECT_SOURCE_DIR}/tests/golden")
