tidemark_test(transfer tidemark_transfer tidemark_test_support tidemark_workload)
target_link_options(transfer_test PRIVATE LINKER:--wrap=ZSTD_decompress,--wrap=ZSTD_createDDict)
target_compile_definitions(transfer_test PRIVATE TIDEMARK_GOLDEN="${PROJECT_SOURCE_DIR}/tests/golden")

add_executable(blind_measure EXCLUDE_FROM_ALL measure/blind.cpp)
target_link_libraries(blind_measure PRIVATE tidemark_transfer tidemark_test_support tidemark_workload)

add_executable(transfer_measure EXCLUDE_FROM_ALL measure/main.cpp)
target_link_libraries(transfer_measure PRIVATE tidemark_transfer tidemark_test_support tidemark_workload)

# It allocates as the program does.
add_executable(follow_measure EXCLUDE_FROM_ALL measure/follow.cpp ${PROJECT_SOURCE_DIR}/src/cli/large_allocations.cpp)
target_link_libraries(follow_measure PRIVATE tidemark_transfer tidemark_test_support tidemark_workload)
set_source_files_properties(measure/follow.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

add_executable(pack_measure EXCLUDE_FROM_ALL measure/pack.cpp ${PROJECT_SOURCE_DIR}/src/cli/large_allocations.cpp)
target_link_libraries(pack_measure PRIVATE tidemark_transfer)
set_source_files_properties(measure/pack.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
