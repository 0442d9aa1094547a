tidemark_layer(test_support tidemark_io)
target_include_directories(tidemark_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
