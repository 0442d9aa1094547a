tidemark_layer(workload tidemark_base tidemark_resp zstd)
