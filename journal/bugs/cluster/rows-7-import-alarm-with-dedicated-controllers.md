# rows-7: with controllers on machines of their own, `import-stopped` ended when a node restarted

**Found by** the tester of recoveries (a model).

Nothing oversaw imports in that layout. [rows-6](rows-6-dedicated-controllers.md) has the cause, the fix and the test of `LogDuty`, which now runs that oversight too.
