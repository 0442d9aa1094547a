# A told follower that was put back and restored confirms for the replaced primary

The same bug as [without the restore](told_follower_put_back_confirms_again.md).
