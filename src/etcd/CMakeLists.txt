tidemark_layer(etcd tidemark_client tidemark_io tidemark_text Boost::headers)
