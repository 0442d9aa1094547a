tidemark_layer(workload tidemark_base tidemark_resp zstd)
# It has the names of another workload, with other values.
set_source_files_properties(manifests.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
