# A ship's file of abandoned records deleted keys that it never had

The file compares the old tree with the new history's. If the slice had gained a range across the jump, each of its keys looked deleted by the abandoned versions, and
importing the file deleted them on the primary. Keys outside the old definition are now left out.
