# A checkpoint saved a pending leaf from a buffer that another task had refilled

Only in the simulator, whose tasks share one thread and change at locks. The saver kept a leaf's flat form in a thread's buffer while the codec took its lock, so the record held
another leaf, and read as damaged. It now has a string of its own. The simulator also switched tasks inside the pools of small frames, which it now leaves out like the other pools.
