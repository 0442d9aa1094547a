# A promotion went back to an earlier definition, although the ship had shown a later one

It learned definitions only from whole followers' catalogs. If only the ship had the last `slice set`, the new primary sent it the ranges that had been taken away. A ship's signed
header names its definition, so a promotion or restore now takes that too. So does any source that such a ship [dials later](../slice-definitions.md#a-definition-that-only-a-ship-has).
