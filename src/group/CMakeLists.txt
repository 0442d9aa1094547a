tidemark_layer(group tidemark_fleet tidemark_text)
target_link_libraries(tidemark_group PRIVATE Boost::headers)
