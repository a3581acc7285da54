<?xml version="1.0" encoding="UTF-8"?>
<settings>
  <mirrors>
    <mirror>
      <id>build-cache</id>
      <mirrorOf>*,!sealstore</mirrorOf>
      <url>file://${build.cache}</url>
    </mirror>
  </mirrors>
</settings>
