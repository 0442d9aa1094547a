tidemark_layer(bench tidemark_client tidemark_io tidemark_resp tidemark_text tidemark_workload Boost::headers zstd)
