if(TIDEMARK_SANITIZE MATCHES thread)
  return()  # all of this runs on one thread
endif()

tidemark_test(fleet tidemark_node tidemark_sim_network)
