// Boost.JSON's own code, which a program compiles once.
#include <boost/json/src.hpp>
