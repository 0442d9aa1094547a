tidemark_test(replica tidemark_replica tidemark_fleet tidemark_test_support)
target_compile_definitions(replica_test PRIVATE TIDEMARK_GOLDEN="${PROJECT_SOURCE_DIR}/tests/golden")
