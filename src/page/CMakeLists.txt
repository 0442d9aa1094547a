tidemark_layer(page tidemark_base)
target_link_libraries(tidemark_page PRIVATE Boost::headers)
