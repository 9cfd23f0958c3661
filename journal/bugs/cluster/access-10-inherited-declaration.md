# access-10: a new user inherited a removed one's declaration

**Found by** the reviewer of access control (a model).

**How it showed.** A user was removed and added again, and was served at once without being declared.

**Cause and fix.** Only the user's row was deleted. Its consumers now become undeclared in the same transaction. Their offsets stay, as the manual now says, since a group may have other users.

**Test.** `UserAdminTest.aNewUserDoesNotInheritARemovedOnesDeclaration`.

**Cost.** None.
