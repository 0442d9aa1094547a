tidemark_test(cli tidemark_io)
target_sources(cli_test PRIVATE ${PROJECT_SOURCE_DIR}/src/cli/followers/link_shares.cpp)
