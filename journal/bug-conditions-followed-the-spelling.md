# Conditions confused empty and absent parameters, and x-amz-acl escaped the rules for ACLs

## Found

A model that tried the bug reports of other object stores on real processes.

## Symptom

- `delimiter=` failed the condition that it is empty, and `Null` took an empty parameter for an absent one.
- A condition on `s3:x-amz-acl` refused the parts of an upload that had been created with that ACL.
- `x-amz-acl` escaped a `Deny` of `s3:PutObjectAcl`, and `BlockPublicAcls`.

## Cause

A request reported an absent key as the empty text. Only PutObjectAcl evaluated its action.

## Fix

A parameter is present even if it is empty. Two cases keep their former result, because following the spelling would weaken a stored `Deny` for a request with the same effect:
a listing without a prefix has the empty one for the string operators, and a `Deny` of an absent parameter also covers an empty one.

A part or a completion meets every condition on the ACL, because the creation of its upload was checked. Storing the ACL would change the upload's row for a value that grants nothing.
The header needs no `Allow` of `s3:PutObjectAcl` for the same reason, but a `Deny` refuses it.

## Test

`TestConditionsDistinguishEmptyFromAbsentParameters`, `TestConditionOnTheACLAppliesToTheCreationOfAnUpload` and `TestACLHeaderEscapesNoDenyAndNoBlock` fail without the fix.

## Cost

None.
